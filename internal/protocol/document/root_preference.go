package document

// PreferMembersOnly, in the Prefer header of a [RootRequest], asks an observer not to pass the root to another observer.
const PreferMembersOnly = "members-only"
