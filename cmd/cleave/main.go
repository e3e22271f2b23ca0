// Command cleave splits one PostgreSQL database into separately owned stores while applications keep running.
package main

import (
	"os"

	"cleave/internal/ops/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:])) }
