package client

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"
)

const maxConcurrentGets = 128

// GetMany returns the items of keys in their order, with nil for an absent key. Each is read like by Get, so they
// are not of one instant. It fails if any get does.
func (c *Client) GetMany(ctx context.Context, keys []string) ([]*Item, error) {
	items := make([]*Item, len(keys))
	gets, ctx := errgroup.WithContext(ctx)
	gets.SetLimit(maxConcurrentGets)
	for index, key := range keys {
		gets.Go(func() (err error) {
			if items[index], err = c.Get(ctx, key, nil); err != nil && !errors.Is(err, ErrNotFound) {
				return fmt.Errorf("get key %.100q: %w", key, err)
			}
			return nil
		})
	}
	if err := gets.Wait(); err != nil {
		return nil, err
	}
	return items, nil
}
