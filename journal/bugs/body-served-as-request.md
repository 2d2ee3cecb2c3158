# Part of a request's body was served as a request

Found by a model testing the HTTP API.

- **How it showed:** after two empty lines, a segment of a POST body got a time receipt.
- **Cause:** net/http skips up to four CR and LF bytes after a POST. The code that finds request boundaries took them for a complete head.
- **Fix:** an empty line that reaches net/http ends the plain path for that connection. The plain path applies the same rule after its own requests; the new fuzz seeds showed that it had not.
- **Test:** `budget.FuzzRequestSequenceAgreesWithNetHTTP` compares the requests that are served from a sequence of segments with those of a plain `http.Server`.
- **Cost:** none for clients that send no empty lines.
