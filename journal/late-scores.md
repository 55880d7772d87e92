# Late scores on 400 machines

## Questions for the machines

One machine cannot answer these, since they depend on the tunnel and on shared hosts.

1. On 80 servers and 6 gateways: where does a hop's time go, packet by packet, and what makes a gateway slow: its own CPU use, or its host's other load?
2. On 400 servers: which changes to forwarding, hops and steps gain more than the noise, and what makes scores late while a backlog drains?
3. On 400 servers: how does the result compare with 622ba7d2, side by side?
4. On 1,000 machines: does the cluster start, hold 1x and recover from a lost group?
