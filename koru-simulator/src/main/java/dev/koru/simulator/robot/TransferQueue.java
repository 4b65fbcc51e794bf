package dev.koru.simulator.robot;

import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/** One direction of a connection. Like TCP it keeps the order, so a late transfer delays those behind it. */
final class TransferQueue {
    private record Transfer(long dueMillis, Runnable delivery) {}

    private final EventLoop eventLoop;
    private final BooleanSupplier linkUp;
    private final DeadlineTimer timer;
    private final Deque<Transfer> transfers = new ArrayDeque<>(1);

    TransferQueue(EventLoop eventLoop, BooleanSupplier linkUp) {
        this.eventLoop = eventLoop;
        this.linkUp = linkUp;
        timer = new DeadlineTimer(eventLoop, this::deliverDueTransfers);
    }

    void addTransfer(long delayMillis, Runnable delivery) {
        if (delayMillis == 0 && transfers.isEmpty() && linkUp.getAsBoolean()) {
            delivery.run();
        } else {
            transfers.addLast(new Transfer(eventLoop.getTimeMillis() + delayMillis, delivery));
            scheduleDelivery();
        }
    }

    /** Call it when the link returns. */
    void scheduleDelivery() {
        if (!transfers.isEmpty() && linkUp.getAsBoolean()) {
            timer.setDeadline(transfers.getFirst().dueMillis());
        }
    }

    private void deliverDueTransfers() {
        while (linkUp.getAsBoolean()
                && !transfers.isEmpty()
                && transfers.getFirst().dueMillis() <= eventLoop.getTimeMillis()) {
            transfers.removeFirst().delivery().run();
        }
        scheduleDelivery();
    }
}
