# Layout
