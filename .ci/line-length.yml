# The golangci-lint configuration that limits the length of the lines that were added or changed after new-from-rev.
version: "2"
run:
  tests: true
  relative-path-mode: gomod
linters:
  default: none
  enable:
    - lll
  settings:
    lll:
      line-length: 140
issues:
  new-from-rev: 503511b573240fc477fdadefad4542ff15f26503
  max-issues-per-linter: 0
  max-same-issues: 0
