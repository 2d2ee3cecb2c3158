package document

// Lottery is a node's unsigned setting for the election of leaders.
type Lottery struct {
	// IsStandingOut is set while the member announces no ticket.
	IsStandingOut bool `json:"standing_out"`
}

// ParseLottery decodes data.
func ParseLottery(data []byte) (*Lottery, error) {
	setting := new(Lottery)
	return setting, decodeStrictly(data, "", setting)
}
