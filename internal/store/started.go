package store

// Run tells this run of a PostgreSQL server from every other, in any process.
func (p *Primary) Run() int64 { return p.started.UnixMicro() }
