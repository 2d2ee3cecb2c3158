# The gateway examples could reorder payments, and failed on a late proof

Found by a model reading the Python and Java examples, and reproduced with a mock gateway.

- **Symptoms.** If a gateway lost its disk and was ready again between two requests, payment 4,097 became final before payment 1. If the last proof took over 20 s, the example exited with 404.
- **Causes.** An example posted all its requests before it read the stream, whose end would have shown the restart. It took every 404 as permanent.
- **Fix.** It posts the next request only once the stream has shown all earlier payments, and repeats a request for a proof.
- **Test.** The last case of `.ci/steps/gateway-examples` fails without either part, in both languages.
- **Cost.** An example settles at most 4,096 payments in the time that an entry needs to become final.
