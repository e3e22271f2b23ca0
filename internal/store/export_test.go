package store

import "time"

func init() { restAfter = 300 * time.Millisecond }
