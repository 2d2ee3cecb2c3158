# Commands that ignored a value, or mixed data with messages

## Ignored values

`verify --file ALTERED --file INTACT` exited with 0, because pflag and Node's `parseArgs` keep the last value. Reading every flag
for the same kind of fault found three more: an empty `--checkpoint-file` or `--ca-file` meant "none", `stamp - -` stamped the
digest of nothing, and `seal --token-file T --batch N $UNSET` showed the seal instead of sealing.

| Option | Result |
| --- | --- |
| Check every `--file` and `--checkpoint` | Fixes two flags of over 100, and needs a rule for which document covers which file. |
| Refuse any repetition | Also breaks scripts that repeat one value, which lose nothing. |
| **Refuse an empty value, and a second different one** | One wrapper on every flag, so a new flag cannot miss it. Chosen. |

The cost: a script can no longer override a flag by appending it.

## Data and messages

`export --out /dev/stdout` appended its summary to the bundle. Comparing the name with a list would miss `/dev/fd/1` and
`--out f >f`, so the flag compares the file's identity with that of standard output. Character devices are exempt, or
`--out /dev/null >/dev/null` would print to standard error.

## The network id

The id hashes the members, the parameters and the start time, whose default was 1970. A genesis built again after a rehearsal
therefore had the rehearsal's id, and one leftover node halted the network with a valid proof of a fork.

| Option | Result |
| --- | --- |
| A random salt in the genesis | A new signed format, which released verifiers refuse. |
| A mandatory `--start-time` | Founders copy the rehearsal's command line, and every existing script fails. |
| The present, rounded to the period | A script that builds two files in one period gets one id. |
| **The present millisecond** | No format changes. The command prints the flag that reproduces the file. Chosen. |

The costs: firms must pass the start time to each other, and slots of a default genesis do not begin on whole seconds.
