package shopcli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"cleave/examples/shop/history"
	"cleave/examples/shop/judge"
	"cleave/examples/shop/peak"
	"cleave/examples/shop/schema"
	"cleave/examples/shop/traffic"
)

func loadCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "load", Short: "Create the shop in an empty database, and list its groups", Args: cobra.NoArgs}
	show, size, flags := output(cmd), schema.Default, cmd.Flags()
	dsn := flags.String("dsn", "", dsnUsage)
	flags.IntVar(&size.Customers, "customers", size.Customers, "customers")
	flags.IntVar(&size.Products, "products", size.Products, "products")
	flags.Int64Var(&size.Stock, "stock", size.Stock, "units of each product")
	flags.IntVar(&size.Orders, "orders", size.Orders, "orders from before any run")
	flags.IntVar(&size.Tables, "tables", size.Tables, "pad the schema to this many tables, such as 420")
	flags.IntVar(&size.Teams, "groups", size.Teams, "spread the padding over this many groups")
	plainFlag(cmd, &size.Plain)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := schema.Load(cmd.Context(), *dsn, size); err != nil {
			return err
		}
		return show(size.Groups(), func(w io.Writer) {
			for _, g := range size.Groups() {
				fmt.Fprintln(w, g.Name, strings.Join(g.Tables, ","))
			}
		})
	}
	return cmd
}

func runCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "run RECORD", Short: "Play traffic, and write what the clients saw to a new file", Args: cobra.ExactArgs(1)}
	var config traffic.Config
	show, flags := output(cmd), cmd.Flags()
	flags.StringArrayVar(&config.Routers, "dsn", []string{""}, dsnUsage+"; repeat for each router")
	flags.StringArrayVar(&config.Stores, "store", nil, "connection string of a store, for the direct load; repeat for each")
	specs := flags.StringArray("load", []string{"flash=100"}, fmt.Sprintf("NAME=RATE[,style=STYLE][,conns=N]; repeat to mix\nloads: %s\nstyles: %s\n",
		strings.Join(traffic.LoadNames(), ", "), strings.Join(traffic.StyleNames(), ", ")))
	flags.StringSliceVar(&config.Groups, "groups", nil, "keep point-read and revise to these groups' tables (default: all)")
	flags.IntVar(&config.Conns, "conns", 64, "connections, shared out by rate among the loads that name no number")
	flags.BoolVar(&config.Literals, "literals", false, literalsUsage)
	flags.DurationVar(&config.Timeout, "timeout", 10*time.Second, "how long a client waits for a connection, and for an answer")
	flags.IntVar(&config.Generator, "generator", 0, "a different number for each generator that runs at the same time")
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the arrivals")
	flags.DurationVar(&config.Ramp, "ramp", 0, "let the rates rise from nothing over this long")
	without := flags.StringSlice("without", nil, "loads to leave out")
	duration := flags.Duration("duration", 10*time.Second, "how long to run; Ctrl-C ends it early and keeps the record")
	cutovers := flags.Bool("cutovers", true, "a cutover may come at any time, so P5 applies throughout; turn it off for an overload")
	warmUp := warmUpFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if config.Loads, err = parseLoads(*specs); err != nil {
			return err
		}
		for _, name := range *without {
			if err := (traffic.Load{Name: name, Rate: 1}).Validate(); err != nil {
				return err
			}
		}
		if config.Ramp < 0 {
			return errors.New("--ramp must not be negative")
		}
		config.Loads = slices.DeleteFunc(config.Loads, func(l traffic.Load) bool { return slices.Contains(*without, l.Name) })
		file, err := history.Create(args[0])
		if err != nil {
			return fmt.Errorf("name a new file for the record: %w", err)
		}
		record, err := traffic.Run(cmd.Context(), config, *duration)
		if err != nil {
			return errors.Join(err, file.Close(), os.Remove(args[0]))
		}
		if *cutovers {
			record.Events = append(record.Events, history.Event{Kind: history.Cutover, Name: "any", Start: record.Start, End: record.End})
		}
		summary := history.Summarize(*warmUp, record)
		return errors.Join(record.Write(file), show(summary, summary.Print))
	}
	return cmd
}

func parseLoads(specs []string) ([]traffic.Load, error) {
	var loads []traffic.Load
	for _, spec := range specs {
		if rate, err := strconv.ParseFloat(strings.TrimPrefix(spec, "peak="), 64); err == nil && strings.HasPrefix(spec, "peak=") {
			loads = append(loads, peak.Mix(rate)...)
			continue
		}
		load, err := traffic.ParseLoad(spec)
		if err != nil {
			return nil, err
		}
		loads = append(loads, load)
	}
	return loads, nil
}

func checkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check RECORD...",
		Short: "Judge the final data and every record since the load against the promises",
		Args:  cobra.MinimumNArgs(1),
	}
	show, dsn, warmUp := output(cmd), cmd.Flags().String("dsn", "", dsnUsage), warmUpFlag(cmd)
	faultLog := cmd.Flags().String("fault-log", "", "a file with a line for each fault that you made: START END loss|damage NAME")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		records, err := readRecords(paths)
		if err != nil {
			return err
		}
		if *faultLog != "" {
			faults, err := history.ReadFaults(*faultLog)
			if err != nil {
				return err
			}
			for _, r := range records {
				r.Events = append(r.Events, faults...)
			}
		}
		verdict, err := judge.Check(cmd.Context(), *dsn, records...)
		if err != nil {
			return err
		}
		summary := history.Summarize(*warmUp, records...)
		return errors.Join(show(map[string]any{"summary": summary, "verdict": verdict}, func(w io.Writer) {
			summary.Print(w)
			verdict.Print(w)
		}), verdict.Err())
	}
	return cmd
}

func reportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "report RECORD...", Short: "Merge the figures of generators that ran side by side", Args: cobra.MinimumNArgs(1)}
	show, warmUp := output(cmd), warmUpFlag(cmd)
	every := cmd.Flags().Duration("every", 0, "show the figures of each interval of this length instead")
	cmd.RunE = func(_ *cobra.Command, paths []string) error {
		records, err := readRecords(paths)
		if err != nil {
			return err
		}
		if *every > 0 {
			timeline := history.NewTimeline(*every, records...)
			return show(timeline, timeline.Print)
		}
		summary := history.Summarize(*warmUp, records...)
		return show(summary, summary.Print)
	}
	return cmd
}

func plainFlag(cmd *cobra.Command, plain *bool) {
	cmd.Flags().BoolVar(plain, "plain", false, "leave the domain, the touch triggers, the idempotency key and stock's foreign key out of the schema")
}

func warmUpFlag(cmd *cobra.Command) *time.Duration {
	return cmd.Flags().Duration("warm-up", 0, "leave the start of each run out of the figures; it is still checked")
}

func readRecords(paths []string) ([]*history.Record, error) {
	records := make([]*history.Record, len(paths))
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range paths {
		readers.Go(func() (err error) {
			records[i], err = history.Read(path)
			return err
		})
	}
	return records, readers.Wait()
}
