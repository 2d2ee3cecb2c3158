# Reads the events of go test -json, and prints the package and name of each test whose reason to skip names a flag.
foreach (inputs | select(.Test)) as $event ({};
  if $event.Action == "output" and ($event.Output | startswith("    ")) then .["\($event.Package) \($event.Test)"] = $event.Output else . end;
  select($event.Action == "skip" and (.["\($event.Package) \($event.Test)"] // "" | test(" -[a-z]")))
  | "\($event.Package | ltrimstr("laketon.example/laketon/")) \($event.Test | split("/")[0])")
