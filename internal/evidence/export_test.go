package evidence

// CountSubjects returns the number of keys in the machine's maps by subject.
func (m *Machine) CountSubjects() int {
	return len(m.store.subjects) + len(m.claims) + len(m.chain.stored)
}

// CountActiveRecords returns the number of records that stay in memory, and that a new process loads.
func (m *Machine) CountActiveRecords() int { return len(m.store.active) }
