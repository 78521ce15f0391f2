package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	maxConnectionCount = 256
	// pipelineDepth is the number of workers that share a pipelined connection.
	pipelineDepth = 64
	// PostgreSQL refuses to run as root.
	unprivilegedID   = 65534
	postgreSQLConfig = `listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 300
shared_buffers = %dMB
wal_buffers = 64MB
max_wal_size = 4GB
checkpoint_timeout = 15min
synchronous_standby_names = 'ANY 1 (*)'
hot_standby = off
jit = off
`
	// STORAGE EXTERNAL skips the attempt to compress.
	createTableQuery = "CREATE TABLE entries (key text PRIMARY KEY, value bytea STORAGE EXTERNAL NOT NULL)"
)

var (
	preparedQueries = map[string]string{
		"get":    "SELECT value FROM entries WHERE key = $1",
		"put":    "INSERT INTO entries VALUES ($1, $2) ON CONFLICT (key) DO UPDATE SET value = $2",
		"delete": "DELETE FROM entries WHERE key = $1",
		"list":   fmt.Sprint("SELECT key FROM entries WHERE key > $1 ORDER BY key LIMIT ", listLimit),
	}
	binaryFormat = []int16{1}
)

// startPostgreSQL starts a primary and 2 standbys, without failover. A commit waits for the sync of the primary and one standby.
func startPostgreSQL(ctx context.Context, c *cluster) ([]clientMode, error) {
	password, port := rand.Text(), c.port+postgreSQLPortOffset
	if err := initializePrimary(c, password); err != nil {
		return nil, err
	}
	url := fmt.Sprintf("postgres://peers:%s@127.0.0.1:%d/postgres?sslmode=disable", password, port)
	if err := c.startServer("postgres -D node0 -p %d", port); err != nil {
		return nil, err
	}
	var admin *pgconn.PgConn
	if err := retryUntilSuccess(ctx, func(ctx context.Context) (err error) {
		admin, err = pgconn.Connect(ctx, url)
		return err
	}); err != nil {
		return nil, err
	}
	defer admin.Close(ctx)
	for index := 1; index <= 2; index++ {
		if err := c.runCommand("pg_basebackup -d %s -D node%d --checkpoint fast --write-recovery-conf --create-slot --slot node%[2]d", url, index); err != nil {
			return nil, err
		}
		if err := c.startServer("postgres -D node%d -p %d", index, port+index); err != nil {
			return nil, err
		}
	}
	if err := retryUntilSuccess(ctx, func(ctx context.Context) error {
		results, err := admin.Exec(ctx, "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'quorum'").ReadAll()
		if err == nil && len(results[0].Rows) != 2 {
			return fmt.Errorf("%d standbys are in the quorum, expected 2", len(results[0].Rows))
		}
		return err
	}); err != nil {
		return nil, err
	}
	p := primary{c, url}
	return []clientMode{{false, p.connectEachWorker}, {true, p.connectPipelines}}, admin.Exec(ctx, createTableQuery).Close()
}

func initializePrimary(c *cluster, password string) error {
	c.stopSignal = syscall.SIGQUIT // also ends the backends and frees the shared memory
	if os.Geteuid() == 0 {
		c.credential = &syscall.Credential{Uid: unprivilegedID, Gid: unprivilegedID}
		if err := os.Chown(c.directory, unprivilegedID, unprivilegedID); err != nil {
			return err
		}
	}
	cacheMiB := 2048
	if c.isUncached {
		cacheMiB = uncachedCacheMiB
	}
	return errors.Join(c.writeFile("password", password),
		c.runCommand("initdb -D node0 --username peers --pwfile password --auth scram-sha-256 --locale C --encoding UTF8"),
		c.writeFile("node0/postgresql.conf", fmt.Sprintf(postgreSQLConfig, cacheMiB)))
}

type primary struct {
	cluster *cluster
	url     string
}

func (p primary) openConnection(ctx context.Context) (*pgconn.PgConn, error) {
	connection, err := pgconn.Connect(ctx, p.url)
	if err != nil {
		return nil, err
	}
	p.cluster.addCleanup(func() { connection.Close(ctx) })
	for name, query := range preparedQueries {
		if _, err := connection.Prepare(ctx, name, query, nil); err != nil {
			return nil, err
		}
	}
	return connection, nil
}

func (p primary) connectEachWorker(ctx context.Context, workerCount int) (stores []store, _ error) {
	for range min(workerCount, maxConnectionCount) {
		connection, err := p.openConnection(ctx)
		if err != nil {
			return nil, err
		}
		stores = append(stores, postgreSQLStore(func(s statement) error {
			// pgconn's watch of a cancelable context would slow the generator.
			return s.readRows(connection.ExecPrepared(context.Background(), s.name, s.parameters, binaryFormat, binaryFormat))
		}))
	}
	return stores, nil
}

func (p primary) connectPipelines(ctx context.Context, workerCount int) (stores []store, _ error) {
	for len(stores) < workerCount {
		connection, err := p.openConnection(ctx)
		if err != nil {
			return nil, err
		}
		queue := make(chan statement, pipelineDepth)
		p.cluster.addCleanup(func() { close(queue) })
		go sendBatches(connection, queue)
		for range pipelineDepth {
			result := make(chan error, 1)
			stores = append(stores, postgreSQLStore(func(s statement) error {
				s.result = result
				queue <- s
				return <-result
			}))
		}
	}
	return stores, nil
}

// sendBatches sends all waiting statements as one transaction, and reports their results after its commit.
func sendBatches(connection *pgconn.PgConn, queue <-chan statement) {
	for first := range queue {
		statements := []statement{first}
		for len(queue) > 0 {
			statements = append(statements, <-queue)
		}
		var batch pgconn.Batch
		for _, s := range statements {
			batch.ExecPrepared(s.name, s.parameters, binaryFormat, binaryFormat)
		}
		var err error
		results := connection.ExecBatch(context.Background(), &batch)
		for index := 0; err == nil && results.NextResult(); index++ {
			err = statements[index].readRows(results.ResultReader())
		}
		err = errors.Join(err, results.Close())
		for _, s := range statements {
			s.result <- err
		}
	}
}

type statement struct {
	name       string
	parameters [][]byte
	// handleRow must not retain column.
	handleRow func(column []byte)
	result    chan<- error
}

func (s statement) readRows(rows *pgconn.ResultReader) error {
	for rows.NextRow() {
		s.handleRow(rows.Values()[0])
	}
	_, err := rows.Close()
	return err
}

type postgreSQLStore func(statement) error

func (execute postgreSQLStore) getValue(_ context.Context, key string, buffer *bytes.Buffer) ([]byte, error) {
	err := execute(statement{name: "get", parameters: [][]byte{[]byte(key)}, handleRow: func(value []byte) { buffer.Write(value) }})
	if err == nil && buffer.Len() == 0 {
		err = errNotFound
	}
	return buffer.Bytes(), err
}

func (execute postgreSQLStore) putValue(_ context.Context, key string, value []byte) error {
	return execute(statement{name: "put", parameters: [][]byte{[]byte(key), value}})
}

func (execute postgreSQLStore) deleteKey(_ context.Context, key string) error {
	return execute(statement{name: "delete", parameters: [][]byte{[]byte(key)}})
}

func (execute postgreSQLStore) listKeys(_ context.Context, startKey, _ string) (keys []string, _ error) {
	err := execute(statement{name: "list", parameters: [][]byte{[]byte(startKey)}, handleRow: func(key []byte) { keys = append(keys, string(key)) }})
	return keys, err
}
