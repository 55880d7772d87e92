#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <unistd.h>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <random>
#include <string>
#include <vector>
double Now(){return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();}
int main(int c,char**v){int port=atoi(v[1]),n=atoi(v[2]);std::mt19937 g(1);std::vector<std::string> rq;
for(int i=0;i<4000;i++){std::string b="{\"transactions\":[{";for(int f=0;f<48;f++){char t[40];sprintf(t,"%s\"f%02d\":%d",f?",":"",f,(int)pow(10000,g()/4294967296.));b+=t;}b+="}]}";rq.push_back("POST /v1/score HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: "+std::to_string(b.size())+"\r\n\r\n"+b);}
int ep=epoll_create1(0);std::vector<int> idle;std::vector<double> due(70000);for(int i=0;i<n;i++){int s=socket(AF_INET,SOCK_STREAM,0);sockaddr_in a{AF_INET,htons(port),{htonl(0x7f000001)}};connect(s,(sockaddr*)&a,sizeof a);epoll_event e{EPOLLIN,{.fd=s}};epoll_ctl(ep,EPOLL_CTL_ADD,s,&e);idle.push_back(s);}
sleep(1);int P=c-3;std::vector<double> tot(P),ot(P),pr(P),ok(P);double t0=Now(),nx=0;size_t k=0;const double D=3;
while(nx<P*D||idle.size()<n){double t=Now()-t0;if(t>P*D+8)break;for(int q=0;q<64&&nx<P*D&&nx<=t&&!idle.empty();q++){int s=idle.back();idle.pop_back();due[s]=nx;auto&r=rq[k++%4000];write(s,r.data(),r.size());tot[nx/D]++;nx+=std::exponential_distribution<>(atof(v[3+int(nx/D)]))(g);}
epoll_event e[256];int m=epoll_wait(ep,e,256,0);t=Now()-t0;for(int i=0;i<m;i++){char b[4096];int s=e[i].data.fd;read(s,b,4096);int p=due[s]/D;double l=t-due[s];bool o=b[9]=='2';ok[p]+=o;ot[p]+=o&&l<.05;pr[p]+=l<.1;idle.push_back(s);}}
for(int p=0;p<P;p++)printf("%s: ok %.0f ontime %.0f prompt %.0f%% | ",v[3+p],ok[p]/D,ot[p]/D,100*pr[p]/tot[p]);puts("");}
