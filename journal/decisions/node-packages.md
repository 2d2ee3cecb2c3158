# One package for each service of the node

`internal/node` had 7,900 lines. Each service took a pointer to all the others, and six files locked the membership mutex.

Small files did not help, because a package has no private parts. Each service is now a package with a `Config`, and an upward call is a
callback. The alternative, an interface for every dependency, would have doubled the declarations for services that have one implementation.

Three cycles had to be cut:

| Cycle | Cut |
| --- | --- |
| The lottery publishes through the failover service, which reads the lottery. | `lottery.Config.PublishState` |
| The failover service opened the mesh under the membership mutex. | `members.Service.OpenLinks` passes the key and the peers to a callback. |
| The metrics own the sync timers of the services that they read. | Those sources are set after construction. |

`health.Board` still exports five flags that the signing backends set.
