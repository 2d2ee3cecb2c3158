# `ConfirmCurrent` accepted a replayed win

Found by a model testing the clients.

- **How it showed:** with time answers delayed by 3.5 s, wins were confirmed 2.4 s after they were void.
- **Cause:** it compared only the interval's start, which a node lowers by delaying its answer.
- **Fix:** after a period and a half (at least the period and 500 ms) the next node is asked too. A slower answer does not displace a timely one, and its excess latency counts as elapsed time. If only that refuses a win, the client asks for the time again.
- **Rejected:** comparing the interval's end, which refuses honest wins.
- **Test:** `client.DelayedTimeAnswerConfirmsNoReplayedWin`, `verifier/test/client.test.ts`.
- **Cost:** more time requests during a stall, and one more before the first win after a long one. A delay within the ordinary latency stays undetected.
