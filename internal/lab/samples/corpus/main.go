// Command corpus writes valid documents and mutants with the verdicts of the Go
// verifier, for comparison with another verifier. docs/reference/formats.md describes the output.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"log"
	"os"
	"path/filepath"

	"laketon.example/laketon/internal/lab/samples"
	"laketon.example/laketon/internal/protocol/document"
)

func main() {
	outputDirectory := flag.String("out", "", "`directory` to write to")
	pointsPath := flag.String("points", "internal/protocol/testdata/invalid-points.json", "`file` of invalid curve points")
	seed := flag.Uint64("seed", 1, "seed of the random mutants")
	mutantCount := flag.Int("count", 4000, "number of random mutants")
	flag.Parse()
	if err := writeCorpus(*outputDirectory, *pointsPath, *seed, *mutantCount); err != nil {
		log.Fatal(err)
	}
}

func writeCorpus(outputDirectory, pointsPath string, seed uint64, mutantCount int) error {
	if outputDirectory == "" {
		return errors.New("-out is empty, expected a directory")
	}
	content, err := os.ReadFile(pointsPath)
	if err != nil {
		return err
	}
	var points samples.InvalidPoints
	if err := errors.Join(json.Unmarshal(content, &points), os.MkdirAll(outputDirectory, 0o755)); err != nil {
		return err
	}
	history := samples.BuildVersion3History()
	var lines []byte
	for _, entry := range history.BuildCorpus(points, seed, mutantCount) {
		lines = append(append(lines, document.Encode(entry)...), '\n')
	}
	writeFile := func(name string, content []byte) error {
		return os.WriteFile(filepath.Join(outputDirectory, name), content, 0o644)
	}
	return errors.Join(
		writeFile("genesis.json", document.EncodeIndented(history.Genesis)),
		writeFile("handovers.json", document.EncodeIndented(document.NewHandovers(history.Trust, 0))),
		writeFile("corpus.jsonl", lines))
}
