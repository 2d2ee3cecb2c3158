// Package fuzz holds the fuzz targets that span packages: the HTTP server, the
// client, documents and a data directory, all on the history of package samples.
// scripts/run-fuzzers runs them with the targets of the other packages.
package fuzz
