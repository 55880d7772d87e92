# Exports failed beside many silent servers

Found by a model testing the operator's tools.

- **How it showed.** After 40 servers were added but not yet started, every export failed after 10 s, although the group served.
- **Cause.** The gateway asked all members of the group in turn, and gave each 0.5 s.
- **Fix.** It asks the servers in the view first. The others follow, since only they may hold the exported version.
- **Test.** `ExportTest.AsksTheViewBeforeManySilentServers`.
- **Cost.** If only a server outside the view holds the version, each chunk first gets the refusals of the view.
