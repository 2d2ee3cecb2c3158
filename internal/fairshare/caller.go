// Package fairshare divides a limit among unauthenticated callers by network address.
// A lone caller may use the whole limit. Once it is reached, the callers that use
// the most are the ones that are refused. See journal/decisions/fair-shares.md.
package fairshare

import "net/netip"

// ipv6PrefixLength is that of one subnet, in which a host can choose any address.
const ipv6PrefixLength = 64

// Caller is an IPv4 address or an IPv6 subnet.
type Caller [16]byte

// ParseCaller returns the caller at remoteAddress, which is IP:PORT. All other strings give one caller.
func ParseCaller(remoteAddress string) Caller {
	parsed, _ := netip.ParseAddrPort(remoteAddress)
	address := parsed.Addr().Unmap()
	caller := Caller(address.As16())
	if address.Is6() {
		clear(caller[ipv6PrefixLength/8:])
	}
	return caller
}
