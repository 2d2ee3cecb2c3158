# The simulator's oracle refused two repeated votes

Combined seeds 801 and 1784 reported a vote below the horizon. In both, a member with a rolled-back log sent a vote of an earlier set again that this log held, which the oracle is meant to allow.

- **801:** the oracle measured the delay of four periods by the vote's set, and the member by its current set, whose period was shorter.
- **1784:** a kill had come between the vote's write and its return, so the oracle had never seen the vote.

The oracle now uses the member's set, and also counts the votes that the process loaded from its log. Its check for conflicts still covers each of them. The product is unchanged.
