package router

// recordStatement and recordCommit tell `cleave check` what a split would cut through.

func (s *session) recordStatement(r *request) {
	s.traffic.Statement(&s.tx.uses, s.application(), r.Plan, s.pins.temporary)
}

func (s *session) recordCommit() {
	s.failures.Committed()
	s.traffic.Committed(&s.tx.uses, s.application(), s.tx.isolation == serializable)
}

func (s *session) application() string {
	if name := s.env.reported["application_name"]; name != "" {
		return name
	}
	return s.login.User
}
