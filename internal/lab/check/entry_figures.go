package check

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/entrymeter"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/measure"
	"laketon.example/laketon/internal/protocol"
)

// EntryFigures describes the entries and the honest gateways of one window.
type EntryFigures struct {
	*entrymeter.Figures
	GatewayUsage Usage `json:"gateway_usage"`
}

// createMeter counts every honest member, also one whose application has recorded nothing.
func (c *entryChecker) createMeter() {
	entries := c.run.Entries
	c.schedules = make(map[protocol.MemberID]*entrymeter.Schedule)
	for rank, schedule := range entrymeter.BuildSchedules(&entries.EntryLoad, len(entries.Senders), time.Duration(c.run.Duration)) {
		c.schedules[entries.Senders[rank]] = schedule
	}
	records := make(map[protocol.MemberID][]history.Record)
	for _, record := range c.Records {
		if record.Entries != nil {
			records[record.Entries.Member] = append(records[record.Entries.Member], record)
		}
	}
	var firms []entrymeter.Firm
	for _, member := range slices.DeleteFunc(c.listGenesisMembers(), func(member protocol.MemberID) bool { return c.isLiar[member] }) {
		firm := entrymeter.Firm{Member: member, Schedule: c.schedules[member], Records: records[member]}
		for _, outage := range c.listGatewayOutages(member) {
			firm.Exclusions = append(firm.Exclusions, entrymeter.Period{Start: outage.start, End: outage.end.Add(maxRecoveryDuration)})
		}
		firms = append(firms, firm)
	}
	c.meter = entrymeter.NewMeter(entrymeter.Period{Start: c.run.Start, End: c.end}, firms)
}

// listGatewayOutages returns when a fault kept the gateway of member from following the stream.
func (c *availability) listGatewayOutages(member protocol.MemberID) spans {
	return uniteSpans(c.faults.listOutages(member), c.faults.listFaults(member, history.FaultGatewayStopped))
}

// computeEntryFigures returns nil for a run without gateways. members selects only the gateways whose resources count.
func (c *meter) computeEntryFigures(window span, members []protocol.MemberID) *EntryFigures {
	if c.entries == nil {
		return nil
	}
	figures := c.entries.ComputeFigures(window.start.Sub(c.run.Start), window.end.Sub(c.run.Start))
	return &EntryFigures{figures, c.computeProcessUsage(window, members, true)}
}

func (figures *EntryFigures) formatLines() []string {
	if figures == nil {
		return nil
	}
	return append(figures.FormatLines(), figures.GatewayUsage.formatLine("honest gateway"))
}

func (e *expectationCheck) checkEntries() {
	if e.EntryLimits == (history.EntryLimits{}) {
		return
	}
	figures := e.computeEntryFigures(e.window, e.members)
	if figures == nil {
		figures = &EntryFigures{Figures: &entrymeter.Figures{}}
	}
	judgeDuration := func(name string, limit history.Duration, actualMillis float64, maxNotFinalCount int) {
		if limit != 0 {
			isMet := actualMillis <= measure.ConvertToMillis(time.Duration(limit)) && figures.NotFinalCount <= maxNotFinalCount
			e.judgeFigure(name, limit, figures.EntryCount, isMet, "%.0f ms; %d of %d entries not final",
				actualMillis, figures.NotFinalCount, figures.EntryCount)
		}
	}
	judgeDuration("max_entry_p99", e.MaxEntryP99, figures.P99Millis, figures.EntryCount/100)
	judgeDuration("max_firm_entry_p99", e.MaxFirmEntryP99, figures.WorstFirmP99Millis, figures.EntryCount/100)
	judgeDuration("max_drain", e.MaxDrain, figures.DrainMillis, 0)
	if limit := e.MinDeliveredShare; limit != 0 {
		e.judgeFigure("min_delivered_share", limit, figures.EntryCount, figures.DeliveredRate >= limit*figures.OfferedRate,
			"%.0f of %.0f entries a second", figures.DeliveredRate, figures.OfferedRate)
	}
	usage := figures.GatewayUsage
	if limit := e.MaxGatewayCoreShare; limit != 0 {
		e.judgeFigure("max_gateway_core_share", limit, usage.MemberCount, usage.CoreShare.Max <= limit,
			"%.3f at member=%d", usage.CoreShare.Max, usage.BusiestMember)
	}
	if limit := e.MaxGatewayResidentMegabytes; limit != 0 {
		e.judgeFigure("max_gateway_rss_mb", limit, usage.MemberCount, usage.ResidentMegabytes.Max <= float64(limit),
			"%.0f MB", usage.ResidentMegabytes.Max)
	}
}
