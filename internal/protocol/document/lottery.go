package document

// Lottery is a node's unsigned setting for the election of leaders.
type Lottery struct {
	// IsStandingOut is set while the member announces no ticket.
	IsStandingOut bool `json:"standing_out"`
	// IsGatewayAbsent is set while the member stands out because its gateway is silent. A request cannot change it.
	IsGatewayAbsent bool `json:"gateway_absent,omitempty"`
}

// ParseLottery decodes data.
func ParseLottery(data []byte) (*Lottery, error) {
	setting := new(Lottery)
	return setting, decodeStrictly(data, "", setting)
}
