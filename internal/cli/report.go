package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/literal"
	"laketon.example/laketon/internal/observation"
)

var serviceReportWriters = map[string]func(*observation.Report, io.Writer) error{
	"text": (*observation.Report).WriteText, "table": (*observation.Report).WriteText, "json": (*observation.Report).WriteJSON, "csv": (*observation.Report).WriteCSV,
}

// defaultReportDayCount is the range that nodes are asked for without --from.
const defaultReportDayCount = 31

type reportFlags struct {
	clientFlags
	month, fromText, toText, format string
	downloadTimeout                 time.Duration
	savedFile                       *OutputFile
}

func newReportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "report --genesis FILE [--month YYYY-MM] [--node URL]... [OBSERVATIONS]...",
		Short: "Report each member's service from the nodes' signed observations",
		Long: `Report each member's time linked, votes, clock offset, wait under it as coordinator, and releases.
A cell is the observers' median of each hour, averaged over the hours. It is unknown with fewer than 2f + 1 observations.

Each node serves only its own observations, so pass --node for every member, or their files.
--out saves the downloads and those files, from which anyone gets the same report for the same range offline.`,
		Example: `  laketon report --genesis genesis.json --node http://127.0.0.1:7001 --node http://127.0.0.1:7003 --out month.observations
  laketon report --genesis genesis.json --format csv month.observations`,
	}
	flags, output := new(reportFlags), AddOutputFlag(command)
	command.Flags().StringArrayVar(&flags.nodeURLs, "node", nil, "`URL` of a member's node; repeat it, or separate URLs by commas")
	addTrustFlags(command, &flags.trustFlags)
	addCAFlag(command, &flags.caFile)
	command.Flags().StringVar(&flags.month, "month", "", "calendar month in UTC, as `YYYY-MM`")
	command.Flags().StringVar(&flags.fromText, "from", "", "first `TIME` at which an hour may start (default: all in files, or the last 31 days with --node)")
	command.Flags().StringVar(&flags.toText, "to", "", "`TIME` before which an hour must start")
	command.Flags().StringVar(&flags.format, "format", "text", "`FORMAT` of the report: text, json or csv")
	command.Flags().DurationVar(&flags.downloadTimeout, "timeout", 5*time.Minute, "end the downloads after `DURATION`")
	flags.savedFile = output.AddFileFlag("new `FILE` for the downloaded and the given observations")
	for _, names := range [][]string{{"json", "format"}, {"month", "from"}, {"month", "to"}} {
		command.MarkFlagsMutuallyExclusive(names...)
	}
	command.RunE = func(command *cobra.Command, paths []string) error {
		if output.isJSON {
			flags.format = "json"
		}
		writeReport := serviceReportWriters[flags.format]
		switch {
		case writeReport == nil:
			return fmt.Errorf("--format=%q, expected text, json or csv", flags.format)
		case len(flags.nodeURLs) == 0 && (len(paths) == 0 || flags.savedFile.Path != ""):
			return errors.New("expected --node, or files of observations without --out")
		case output.isDataOnStdout:
			return errors.New("--out: standard output carries the report, expected a file")
		}
		report, err := flags.buildReport(command, paths)
		if err != nil {
			return err
		}
		if report.IntervalCount == 0 || report.InvalidRecordCount > 0 {
			command.PrintErrf("warning: %d hours have 2f + 1 observers, and %d records are invalid; pass every member's node or file, and --handovers after a member change\n",
				report.IntervalCount, report.InvalidRecordCount)
		}
		return writeReport(report, command.OutOrStdout())
	}
	return command
}

func (flags *reportFlags) parseRange() (from, to time.Time, err error) {
	if flags.month != "" {
		if from, err = time.Parse("2006-01", flags.month); err != nil {
			return from, to, fmt.Errorf("--month=%q, expected YYYY-MM", flags.month)
		}
		return from, from.AddDate(0, 1, 0), nil
	}
	if to = time.Unix(1<<40, 0); flags.toText != "" {
		if to, err = literal.ParseTime(flags.toText); err != nil {
			return from, to, fmt.Errorf("--to=%q: %w", flags.toText, err)
		}
	} else if len(flags.nodeURLs) > 0 {
		to = time.Now()
	}
	if flags.fromText != "" {
		if from, err = literal.ParseTime(flags.fromText); err != nil {
			return from, to, fmt.Errorf("--from=%q: %w", flags.fromText, err)
		}
	} else if len(flags.nodeURLs) > 0 {
		from = to.AddDate(0, 0, -defaultReportDayCount)
	}
	if !from.Before(to) {
		err = fmt.Errorf("--from=%q, expected a time before %s", flags.fromText, to.UTC().Format(time.RFC3339))
	}
	return from, to, err
}

func (flags *reportFlags) buildReport(command *cobra.Command, paths []string) (*observation.Report, error) {
	from, to, err := flags.parseRange()
	if err = errors.Join(err, flags.savedFile.checkAbsent()); err != nil {
		return nil, err
	}
	var collection observation.Collection
	var contents []io.Reader
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer func() { _ = file.Close() }()
		if information, err := file.Stat(); err == nil && !information.Mode().IsRegular() {
			return nil, fmt.Errorf("%s is a directory or a pipe, expected a regular file of observations", path)
		}
		if err := collection.AddFile(file, from, to); err != nil {
			return nil, fmt.Errorf("%s is truncated or is no file of observations; get it again, or omit it: %w", path, err)
		}
		contents = append(contents, io.NewSectionReader(file, 0, math.MaxInt64))
	}
	if len(flags.nodeURLs) == 0 {
		_, err = flags.loadTrustStore()
	} else {
		var spool *os.File
		if spool, err = os.CreateTemp("", "laketon-observations-"); err != nil {
			return nil, err
		}
		defer func() { _, _ = spool.Close(), os.Remove(spool.Name()) }()
		if err = flags.downloadObservations(command, spool, from, to); err == nil {
			err = collection.AddFile(spool, from, to)
		}
		if err == nil && flags.savedFile.Path != "" {
			err = atomicfile.WriteStream(flags.savedFile.Path, 0o644, func(saved io.Writer) error {
				_, err := io.Copy(saved, io.MultiReader(append(contents, io.NewSectionReader(spool, 0, math.MaxInt64))...))
				return err
			})
		}
	}
	if err != nil {
		return nil, err
	}
	return collection.BuildReport(command.Context(), flags.trust)
}

func (flags *reportFlags) downloadObservations(command *cobra.Command, spool *os.File, from, to time.Time) error {
	// A list that was pasted from a file may have blank lines.
	flags.nodeURLs = slices.DeleteFunc(strings.Split(strings.Join(flags.nodeURLs, ","), ","), func(nodeURL string) bool { return strings.TrimSpace(nodeURL) == "" })
	nodeClient, err := flags.newClient()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Context(), flags.downloadTimeout)
	defer cancel()
	failures, err := nodeClient.DownloadObservations(ctx, spool, from, to)
	if err = errors.Join(err, command.Context().Err()); err != nil {
		return err
	}
	if size, _ := spool.Seek(0, io.SeekCurrent); size == 0 && len(failures) > 0 {
		return fmt.Errorf("no node has supplied an observation, and %d failed:%s", len(failures), formatNodeFailures(failures))
	} else if len(failures) > 0 {
		command.PrintErrf("warning: %d nodes failed:%s\n", len(failures), formatNodeFailures(failures))
	}
	return nil
}
