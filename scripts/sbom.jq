# Converts the output of `go version -m -json` to CycloneDX. $package is the TypeScript client's package.json,
# whose dependencies have none of their own and are also bundled in the status page.
def build_component($ecosystem; $name; $version):
  "pkg:\($ecosystem)/\($name | sub("^@"; "%40"))@\($version | @uri)" as $purl
  | {type: "library", name: $name, version: $version, purl: $purl, "bom-ref": $purl};

(build_component("golang"; .Main.Path; .Main.Version) | .type = "application") as $application
| [
    build_component("golang"; "stdlib"; .GoVersion | ltrimstr("go")),
    (.Deps[] | .Replace // . | build_component("golang"; .Path; .Version)),
    ($package[0].dependencies | to_entries[] | build_component("npm"; .key; .value))
  ] as $components
| {
    bomFormat: "CycloneDX", specVersion: "1.6", version: 1,
    metadata: {component: ($application + {hashes: [{alg: "SHA-256", content: $digest}]})},
    components: $components,
    dependencies: [{ref: $application.purl, dependsOn: [$components[].purl]}]
  }
