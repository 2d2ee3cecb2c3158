package document

// PreferProvisional, in the Prefer header of a request for evidence, includes the proofs whose keys may have expired
// without the node's knowledge. A response that has one repeats the value in [PreferenceAppliedHeader].
const PreferProvisional = "provisional"

// PreferenceAppliedHeader is defined in RFC 7240, section 3.
const PreferenceAppliedHeader = "Preference-Applied"
