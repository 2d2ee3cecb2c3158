package peer

import "laketon.example/laketon/internal/protocol"

func (network *Network) AddRecord(record Record) error { return network.directory.addRecord(record) }

func (network *Network) SetTrust(trust *protocol.TrustStore) { network.directory.trust = trust }
