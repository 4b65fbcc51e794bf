package dev.koru.testkit;

import dev.koru.runtime.Connection;
import dev.koru.runtime.EventLoop;

/**
 * The base class of connections that intercept {@link #send}. All other calls go to the delegate.
 *
 * @param <M> the type of outgoing messages
 */
public abstract class ForwardingConnection<M> implements Connection<M> {
    protected abstract Connection<M> getDelegate();

    @Override
    public boolean isOpen() {
        return getDelegate().isOpen();
    }

    @Override
    public boolean isWritable() {
        return getDelegate().isWritable();
    }

    @Override
    public boolean hasUnacknowledgedData() {
        return getDelegate().hasUnacknowledgedData();
    }

    @Override
    public void close() {
        getDelegate().close();
    }

    @Override
    public String getPeerName() {
        return getDelegate().getPeerName();
    }

    @Override
    public EventLoop getEventLoop() {
        return getDelegate().getEventLoop();
    }
}
